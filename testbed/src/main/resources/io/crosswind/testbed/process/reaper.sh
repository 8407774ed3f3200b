# Removes a testbed's processes, cgroups and directory ($1) when standard input closes, which also
# happens when the testbed receives SIGKILL. Input lines: "add PID", "remove PID", "cgroup PATH",
# "mount PATH".
trap '' INT TERM HUP PIPE
directory=$1
declare -A process_ids
cgroups=()
mounts=()
while read -r action argument; do
  case $action in
    add) process_ids[$argument]=1 ;;
    remove) unset "process_ids[$argument]" ;;
    cgroup) cgroups+=("$argument") ;;
    mount) mounts+=("$argument") ;;
  esac
done

# A process that writes to a frozen file system cannot be killed.
for mount in "${mounts[@]}"; do fsfreeze --unfreeze "$mount"; done

is_running() { [[ -e /proc/$1/cwd ]]; }

kill_tree() {
  local child
  kill -STOP "$1"
  for child in $(cat /proc/"$1"/task/*/children); do kill_tree "$child"; done
  kill -KILL "$1"
}

# SIGQUIT makes a postmaster end its backends and release its System V shared memory. The search
# also finds the private PostgreSQL of a killed node, which no registered process is the parent of.
postmaster_ids=()
while read -r pid_file; do
  read -r pid <"$pid_file"
  [[ /proc/$pid/cwd -ef ${pid_file%/*} ]] || continue
  postmaster_ids+=("$pid")
done < <(find "$directory" -name base -prune -o -name postmaster.pid -print)
for pid in "${!process_ids[@]}"; do kill -STOP "$pid"; done
for pid in "${postmaster_ids[@]}"; do kill -QUIT "$pid" && kill -CONT "$pid"; done
deadline=$((SECONDS + 8))
for pid in "${postmaster_ids[@]}"; do
  while is_running "$pid" && ((SECONDS < deadline)); do sleep 0.02; done
  is_running "$pid" && kill_tree "$pid"
done
for pid in "${!process_ids[@]}"; do kill_tree "$pid"; done

deadline=$((SECONDS + 8))
for pid in "${!process_ids[@]}"; do
  while is_running "$pid" && ((SECONDS < deadline)); do sleep 0.02; done
done
for cgroup in "${cgroups[@]}"; do
  until rmdir "$cgroup" || ((SECONDS >= deadline)); do sleep 0.05; done
done
for mount in "${mounts[@]}"; do umount --lazy "$mount"; done
rm -rf "$directory"
