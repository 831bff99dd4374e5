# What the scripts in bulk.rs have in common. Descriptor 9 is the program, whose path another user may be unable to follow.

exec 9<"$0"
deputy() { /proc/self/fd/9 "$@"; }

# Runs a command or function as a user with one further group.
as_user() { setpriv --reuid 1234 --regid 1234 --groups 55 bash -euo pipefail -c '"$@"' - "$@"; }

# Prints what a command says that must exit with 1.
refused() {
    local status=0
    "$@" 2>&1 || status=$?
    [[ $status == 1 ]]
}

# Makes a tree with one of everything.
plant() (
    mkdir "$1" && cd "$1"
    long=$(printf 'n%.0s' {1..255})
    mkdir -p empty sticky closed/inner "$long/$long" $'line\nbreak'/{1..3}
    seq 700000 >large; : >nothing; echo x >"$long/$long/"$'\xff\n=é'; echo y >' -rf '; echo z >closed/inner/file
    touch $'line\nbreak'/{1..3}/{1..100}
    for at in {1..40}; do echo "$at" | dd of=holes bs=64K seek=$((at * at)) conv=notrunc status=none; done
    truncate -s 200M holes hole
    ln large empty/../linked; ln large "$long/linked"; ln -s "$long/$long" symlink; ln -s /nowhere dangling; mkfifo fifo
    cp /bin/true setuid
    if [[ $UID == 0 ]]; then mknod device c 300 70000; chown -h 7:8 setuid symlink empty; chown 3000000:55 nothing; fi
    chmod 6755 setuid; chmod 1777 sticky; chmod 400 closed/inner/file; chmod 500 closed/inner closed
    touch -d '1969-01-02 03:04:05.5' nothing; touch -hd '2001-02-03 04:05:06.123456789' large symlink empty .
)

# All that a copy must keep of a tree.
describe() (
    cd "$1"
    find . -printf '%p %y %m %U:%G %T@ %l' \( -type d -printf '\n' -o -printf ' %n %s\n' \) | sort
    find . -type f -exec cksum {} + -o -type c -exec stat -c '%n %t %T' {} + | sort
    find . -type f -size +100M -printf '%p %k\n' | awk '{ print $1, ($2 < 1000 ? "has holes" : "is dense") }' | sort
    find . -print0 | sort -z | xargs -0 getfattr -hdm-
)

same() { diff -a <(describe "$1") <(describe "$2") && [[ $(describe "$1") ]]; }

# Has tar and Deputy unpack an archive in the directory `local`, and compares.
alike() { mkdir "$1.out"; tar -xf "$1" -C "$1.out" 2>/dev/null; deputy unpack "$1" "../mnt0/w/$1"; same "$1.out" "../mnt1/w/$1"; }

export -f deputy refused plant describe same
export LC_ALL=C
