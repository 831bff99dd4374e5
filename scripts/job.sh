# shellcheck shell=bash
# What the demonstration and the round-trip benchmark share. $1 is the deputy program.
set -euo pipefail
export LC_ALL=C

deputy=$(realpath "${1:?give the path of the deputy program}")
# Before Linux 6.18 mounts delegate only inside a job.
if [[ ! -v DEPUTY_IS_IN_JOB ]] && ! printf '%s\n' 6.18 "$(uname -r)" | sort --check=quiet --version-sort; then
    DEPUTY_IS_IN_JOB=1 exec "$(dirname "$0")/in-job" "$deputy" "$0" "$@"
fi
work=$(mktemp -d /tmp/deputy-job.XXXXXX)
cluster=$work/cluster
trap 'stop_cluster; rm -rf --one-file-system "$work"' EXIT
trap 'exit 130' INT TERM

start_cluster() { "$deputy" up "$cluster" "$@" >/dev/null; }

stop_cluster() {
    [[ -e $cluster/cluster.toml ]] || return 0
    # It also fails over lost work, but then no node is left.
    "$deputy" down "$cluster" || rmdir "$cluster/run"
    rm -rf --one-file-system "$cluster"
}

# prepare_tree [PART...]: unpacks about 10,000 files of the Linux sources, and any further parts,
# into $work/linux, and archives them as $work/linux.tar.
prepare_tree() {
    local parts=(fs include net scripts usr "$@")
    mkdir "$work/linux"
    xz -dcT0 /usr/src/linux-source-6.1.tar.xz | tar -xC "$work/linux" --strip-components=1 "${parts[@]/#/linux-source-6.1/}"
    tar -cf "$work/linux.tar" -C "$work" linux
}

count_files() { tar -tf "$1" | grep -cv '/$'; }

# timed COMMAND...: runs it, and leaves in $seconds how long it took.
timed() {
    local start=$EPOCHREALTIME
    "$@"
    seconds=$(calculate "$EPOCHREALTIME - $start")
}

calculate() { awk "BEGIN { printf \"%.2f\", $1 }"; }

# unpack_and_remove ARCHIVE [TAR OPTION...]: the farm's job without the build, on the first mount.
unpack_and_remove() {
    mkdir "$cluster/mnt0/job"
    tar -xC "$cluster/mnt0/job" -f "$@"
    sync -f "$cluster/mnt0"
    rm -rf "$cluster/mnt0/job"
    sync -f "$cluster/mnt0"
}
