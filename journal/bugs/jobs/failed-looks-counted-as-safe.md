# A look that failed counted as a safe answer

**Found by** a reviewer of the design, by reading.

**How it showed.** A job's record that could not be read let a new job replace an unreported loss, and `deputy down` passed over that job. A server whose `endorsed` file could not be looked at did not require signatures.

**Cause.** `Path::exists` and `.ok()` give the same answer for "missing" and "failed".

**Fix.** Only `ENOENT` means missing. `--force` still replaces an unreadable record.

**Tests.** `job_ends::no_job_takes_the_place_of_one_whose_record_cannot_be_read` and `endorsements_are_required_unless_the_file_is_known_to_be_missing`.

The mount's `clippy.toml` now forbids `Path::exists`.
