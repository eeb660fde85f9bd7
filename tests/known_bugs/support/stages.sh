# A protected run of stages.c in the folder `run`. Set `step` to its shell command.
build stages
mkdir gates run
saved=saved
go() {
  rm -f out
  (cd run && exec mpiexec -n 2 --protect --checkpoint-every 1h --checkpoint-dir "$saved" "${flags[@]}" \
    "$work/stages" 3 "$work/gates" "$step") >out 2>err </dev/null &
  job=$!
}
open_gates() { for ((gate = 1; gate < $1; ++gate)); do touch gates/$gate; done; }
# stop_at N: runs until stage N has been done, and stops cleanly there.
stop_at() {
  open_gates "$1"; go
  await 30 grep -q "stage $1" out || { show; unable "the job did not reach stage $1"; }
  kill -TERM $job; finish 60
  [[ $status == 85 ]] || { show; unable "the stop gave $status"; }
}
run_to_end() { open_gates 4; go; finish 60; show; }
