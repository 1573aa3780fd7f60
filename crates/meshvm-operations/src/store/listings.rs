//! Refuses the listings that `object_store` would take for complete ones: it reads neither `IsTruncated` nor the name of the
//! root element, and ends at the first page without a continuation token.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

#[derive(Debug)]
pub(super) struct CheckedConnector;

#[derive(Debug)]
struct CheckedService(HttpClient);

impl HttpConnector for CheckedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckedService(ReqwestConnector::default().connect(options)?)))
    }
}

/// `page` is a response to `ListObjectsV2`. A key cannot have the text of a tag, because XML escapes `<`.
fn find_defect(page: &str) -> Option<&'static str> {
    let find_text =
        |tag: &str| page.split_once(tag).and_then(|(_, rest)| rest.split('<').next()).unwrap_or_default().trim();
    if !page.contains("<ListBucketResult") && !page.contains("<ListObjectsV2") {
        return Some("the response is no listing of a bucket");
    }
    (find_text("<IsTruncated>").eq_ignore_ascii_case("true") && find_text("<NextContinuationToken>").is_empty())
        .then_some("the listing is truncated and has no continuation token; the server must support ListObjectsV2")
}

#[async_trait]
impl HttpService for CheckedService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        // With this kind, `object_store` repeats the request.
        let page = body.bytes().await.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?;
        match find_defect(&String::from_utf8_lossy(&page)) {
            Some(defect) => Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(defect))),
            None => Ok(HttpResponse::from_parts(parts, page.into())),
        }
    }
}
