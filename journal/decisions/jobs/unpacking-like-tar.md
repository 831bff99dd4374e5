# Unpacking what GNU tar unpacks

## The problem

At 73338cdf, `deputy unpack` agreed with GNU tar 1.34 on 84 of 103 archives from common tools. It refused every npm package and crate, since those leave the owner's number blank. Its tests had only archives from GNU tar and Python.

## The decisions

- **Numbers** are read here, as tar reads them. The `tar` crate takes a blank one for an error.
- **Rare compressions** go through the programs that tar itself would run. A library for bzip2 would bring one more licence, and would leave lzip, lzop and `compress` out. gzip, xz and zstd stay built in.
- **An archive may end between two members.** tar takes that too, so a plain archive that is cut just there passes for whole. One that ends inside a header is still an error.
- **Links on a member's path** are followed one name at a time, on a stack of the directories that were really entered. `..` takes one off. A link that is absolute, or would empty the stack, is refused. Comparing resolved paths as text was the other way, but a rename between the check and the write defeats that.

## What still differs

The same comparison was run again, without the archives of tools that were not installed, such as bsdtar. Two are unpacked that tar refuses. A time after 2262 is clamped, as everywhere in Deputy.
A number that is out of range stops `unpack`, where tar fails too but goes on to the next member.
