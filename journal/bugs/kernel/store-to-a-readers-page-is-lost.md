# A store to a page that a reader had filled was lost with no fault

**How it showed.** Found by a reader of the documented limits. A page was filled through an `O_RDONLY` descriptor, and took a store through another mapping. Another mount then wrote to that page. `msync` gave `EIO`, and the mount turned read-only.

**Cause.** Such a fill reserves nothing, and the kernel sends no request at a store. The mount heard of it only when the writer's recall had the page dropped. That write-back queued for the right behind the writer, and then found its page stale.

**Fix.** While a write-back waits, the pin that goes with the old right says that the file is reserved (`mode_to_pin` in `client/src/handles/mod.rs`). The writer gets `ETXTBSY`, as it would have after any other store.
The simulator's oracle allows that refusal from a write-back's start, and no longer only from its effect.

| Not built | Why |
|---|---|
| Reserve at any fill while an `O_RDWR` descriptor is open | A mapping that only reads is promised to keep nobody out |
| Fill such pages under the right to write | Two readers would take each other's pages for ever |
| Merge the page with the other write | It takes the bytes that the page was filled with |

**Test.** `open_files::a_store_to_a_page_that_a_reader_has_filled_keeps_another_mounts_write_out`.

**Cost.** That write is refused even if it is to another page. `copies::stores_that_must_wait…` used to expect that one to succeed.

**What is left.** If two mounts both store to one file in that way, only one can reserve it, and the other's stores are a loud loss. The second could only be refused in a fault, and it has none.
`open_files::two_mounts_that_store_to_pages_which_readers_have_filled_lose_nothing` is expected to fail.
