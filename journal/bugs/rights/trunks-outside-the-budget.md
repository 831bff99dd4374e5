# Trunks were outside the buffer budget

By reading. Each trunk could have 256 MiB unwritten, and a server has two for each peer. So a few stuck peers could take more than a small server's memory, while its budget showed nothing.

Charging them like clients' connections would have those closed for a trunk's bytes, since an equal share among thousands is small. So trunks count towards the budget, and together may take half of it.
Past an eighth, those with more than an equal share take no long requests. Past half, those are ended. A quiet trunk is never ended for another's bytes, and none may have more than 256 MiB, as before.

**Test.** `server: budget::stuck_trunks_together…` covers the accounting. No test stages a stuck trunk on real servers.
