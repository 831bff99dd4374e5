//! Tests of the built program: real processes, real mounts and real tools. They need root and /dev/fuse.

mod availability;
mod bench;
mod churn;
mod coherence;
mod contents;
mod crashes;
mod delegation;
mod harness;
mod kernel;
mod lifecycle;
mod locks;
mod loss;
mod monitoring;
mod moves;
mod open_files;
mod operator;
mod posix;
mod promises;
mod recovery;
mod s3;
mod servers;
mod shards;
mod space;
mod subdir;
mod tools;
mod tree;
