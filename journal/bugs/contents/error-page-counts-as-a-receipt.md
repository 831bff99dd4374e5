# An error with a status of 200 counted as a receipt, or as an empty listing

**How it showed.** With a gateway in front of Garage that answers by itself. An upload that got an error document or a page with an `ETag`, or a 303 to such a page, counted as durable:
a sync would succeed, and the bytes were nowhere. A listing that got such an answer, or a page that said there was more and named no next one, counted as empty.
So did marks that were listed and then got a 404. A cold start from old disks would then go ahead, and the collector delete the packs of all later work.

**Cause.** `object_store` asks only for the status and an `ETag` of an upload, and every field of its listing has a default. Our HTTP client followed redirects, and after a 303 with a GET.

**Fix.** `packs/src/answers.rs`: a receipt has no body, and a page of a listing says that it is the last or names the next. Anything else is a failure of the store, and is tried again.
No redirect is followed. Marks that are listed and not found are such a failure too.

**Tests.** `packs: gateway::an_upload_that_is_answered_with_a_page_or_sent_elsewhere_is_made_again`, `marks_that_cannot_be_listed_or_fetched_are_not_taken_for_none`.
The simulator's store has no HTTP, so only these can see it.

At first an upload with no bytes was not checked, to spare the request for a machine's credentials. But a ticket has none either. That request is now told by its header: `a_page_is_no_receipt_for_a_ticket…`.

**Cost.** The endpoint must be the service's own address, and not one that redirects. A service that gives a well-formed receipt and keeps nothing still can't be told from one that works.

At first a whole listing without `IsTruncated` was refused too, so no cluster could start on a service that leaves that field out. Now its closing tag will do: `a_whole_listing_need_not_say_that_it_is_the_last`.

An error in the middle of a listing was still believed if `IsTruncated` came before it and the closing tag after it: the marks then counted as none. Now an error anywhere refuses the page.
