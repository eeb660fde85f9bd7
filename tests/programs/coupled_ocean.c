#include "coupled.h"

int main(int count, char** words) { return run_part("ocean", count, words); }
