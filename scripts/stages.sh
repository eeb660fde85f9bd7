# What scripts/test and scripts/campaign share. They source it at the top of the tree, with $reports set.

export TOCSIN_CORES=${TOCSIN_CORES:-$(nproc)}

# Usage: begin GIGABYTES  A full disk would fail tests at random, so it fails the run at once.
begin() {
  local folder free
  for folder in . "${TMPDIR:-/tmp}"; do
    free=$(($(df --output=avail --block-size=1G "$folder" | tail -n 1)))
    ((free >= $1)) || { echo "$(realpath "$folder") has $free GB free, and this run needs $1." >&2 && exit 1; }
  done
  scripts/install-packages scripts/packages.txt scripts/test-packages.txt
  mkdir -p "$reports"
}

# Usage: stage NAME COMMAND...  Keeps the command's output in $reports, and shows it only if it fails.
stage() {
  local name=$1 began=$SECONDS status=0 TIMEFORMAT='processor time: %0U s, and %0S s in the kernel'
  shift
  (time "$@") >"$reports/$name.log" 2>&1 </dev/null || status=$?
  echo "$status" >"$reports/$name.status"
  [[ $status -eq 0 ]] || tail -n 400 "$reports/$name.log"
  printf '%-24s %-6s %4d s\n' "$name" "$([[ $status -eq 0 ]] && echo ok || echo FAILED)" \
    $((SECONDS - began))
}

passed() { [[ $(<"$reports/$1.status") -eq 0 ]]; }

# For a stage. Its report is named after that stage.
pytest() {
  /usr/bin/python3 -m pytest --numprocesses "$TOCSIN_CORES" --junitxml "$reports/$name.xml" "$@"
}

# Both use apt, which runs one at a time.
unpack() { scripts/unpack-daemons && scripts/unpack-guest; }

# It needs micromamba and the network. If it fails, the one test of those packages skips itself.
conda_packages() { timeout 600 scripts/conda-packages build/conda || true; }

# Makes all that the tests of the optimised build need, and fails if the build does.
prepare() {
  stage unpack unpack &
  stage conda conda_packages &
  stage build-release scripts/build-release &
  stage build env TOCSIN_BUILD=build scripts/build -DTOCSIN_TESTS=ON &
  wait
  passed build
}
