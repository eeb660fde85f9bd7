# Runs a program of gate.h in the folder `run`.
export GATES=$work/gates
# undisturbed PROGRAM...: sets `expected` to what it prints without --protect.
undisturbed() {
  mkdir gates run && touch gates/{a,b}
  start -n 1 --wdir run "$@"; finish 30
  [[ $status == 0 ]] || { show; unable "the unprotected run gave $status"; }
  expected=$(tail -1 out)
  chmod -R u+w run; rm -rf gates run
}
# to_second_gate FLAGS PROGRAM...: takes a checkpoint at gate a, and runs on to gate b.
to_second_gate() {
  mkdir -p gates run
  start -n 1 --wdir run --protect --checkpoint-every 1h --protect-ignore "$GATES" "$@"
  await 30 test -e gates/at-a || { show; unable "the job did not start"; }
  tocsin checkpoint --job "$(grep -m1 -oP '"job":"\K\w+' events)" >/dev/null || unable "no checkpoint"
  touch gates/a
  await 30 test -e gates/at-b || { show; unable "the job did not go on"; }
}
# roll_back_and_finish: kills the rank, unless CONTROL is set.
roll_back_and_finish() {
  if [[ -z ${CONTROL:-} ]]; then
    rm gates/at-b; kill -KILL "$(pid_of start rank 0)"
    await 30 eval 'test -e gates/at-b || ended'
  fi
  touch gates/b; finish 30; show
}
