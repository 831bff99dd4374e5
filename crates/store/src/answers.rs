//! Which of an S3 service's successes to believe.
//!
//! A service or a gateway may send an error or a page of its own with a status of 200. `object_store` takes such an answer
//! to an upload for a receipt if it has an `ETag`, and any to a listing for an empty one.

use object_store::client::HttpRequest;
use reqwest::{Method, StatusCode};

#[derive(Clone, Copy)]
pub(crate) enum Asked {
    Upload,
    Listing,
    /// That includes requests for credentials.
    Other,
}

impl Asked {
    pub(crate) fn by(request: &HttpRequest) -> Asked {
        match *request.method() {
            Method::PUT if request.headers().contains_key("x-amz-copy-source") => Asked::Other,
            Method::PUT if !request.headers().contains_key("x-aws-ec2-metadata-token-ttl-seconds") => {
                Asked::Upload
            }
            Method::GET if request.uri().query().is_some_and(|it| it.contains("list-type=")) => {
                Asked::Listing
            }
            _ => Asked::Other,
        }
    }

    /// What is wrong with an answer that claims success.
    pub(crate) fn flaw(self, status: StatusCode, body: &[u8]) -> Option<&'static str> {
        match self {
            _ if !status.is_success() => None,
            Asked::Upload if !body.trim_ascii().is_empty() => Some("the answer to an upload is no receipt"),
            Asked::Listing if !is_page(body) => Some("the answer is not a whole listing"),
            _ => None,
        }
    }
}

/// The service's reason for an error. The rest of its answer may quote the request, with a session's token.
pub(crate) fn reason(body: &[u8]) -> String {
    let text = String::from_utf8_lossy(body);
    let given = ["<Code>", "<Message>"].map(|tag| value_of(&text, tag));
    let reason = match given {
        [Some(code), Some(message)] => &format!("{code}: {message}"),
        [code, _] => code.unwrap_or(&text),
    };
    reason.chars().take(200).collect()
}

fn value_of<'a>(text: &'a str, tag: &str) -> Option<&'a str> {
    Some(text.split_once(tag)?.1.split('<').next()?.trim())
}

/// A page of a listing says that it is the last, or names the next. A whole listing that says neither is the only one.
fn is_page(body: &[u8]) -> bool {
    let text = String::from_utf8_lossy(body);
    let value = |tag| value_of(&text, tag);
    let says_neither = !["<IsTruncated", "<Next"].iter().any(|tag| text.contains(tag));
    let is_last = value("<IsTruncated>") == Some("false")
        || says_neither && text.trim_end().ends_with("</ListBucketResult>");
    !text.contains("<Error") && (is_last || value("<NextContinuationToken>").is_some_and(|it| !it.is_empty()))
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;

    use super::*;

    #[test]
    fn a_whole_listing_need_not_say_that_it_is_the_last() {
        let is_believed = |body: &str| Asked::Listing.flaw(StatusCode::OK, body.as_bytes()).is_none();
        assert!(is_believed("<ListBucketResult></ListBucketResult>\n"));
        assert!(!is_believed("<ListBucketResult>"));
        assert!(!is_believed("<Error></Error><ListBucketResult></ListBucketResult>"));
        let unfinished = ["", " ", " xmlns=\"\""].map(|it| format!("<IsTruncated{it}>true</IsTruncated>"));
        for part in unfinished.into_iter().chain(["<Error/>", "<NextMarker>a</NextMarker>"].map(String::from))
        {
            assert!(!is_believed(&format!("<ListBucketResult>{part}</ListBucketResult>")), "{part}");
        }
    }

    #[test]
    fn the_reason_for_an_error_leaves_out_the_request() {
        let body = "<Error><Code>Denied</Code><Message>No</Message><Request>token</Request></Error>";
        assert_eq!(reason(body.as_bytes()), "Denied: No");
    }

    #[test]
    fn a_machines_token_is_not_taken_for_a_bad_receipt() {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = Method::PUT;
        assert!(Asked::by(&request).flaw(StatusCode::OK, b"token").is_some());
        request.headers_mut().insert("x-aws-ec2-metadata-token-ttl-seconds", 600.into());
        assert!(Asked::by(&request).flaw(StatusCode::OK, b"token").is_none());
    }
}
