//! Tests of the built program: real processes, real mounts and real tools. They need root and /dev/fuse.

mod churn;
mod crashes;
mod eviction;
mod harness;
mod lifecycle;
mod monitoring;
mod operator;
mod recovery;
mod s3;
mod shards;
mod tools;
mod tree;
