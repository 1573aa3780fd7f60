//! Access control and request validation, which need no cluster. Requests go to the router in memory.

use axum::body::{Body, to_bytes};
use axum::http::Request;
use meshvm_client::Credentials;
use serde_json::Value;
use tower::ServiceExt;

const HOST: (&str, &str) = ("host", "127.0.0.1:7400");

async fn send_request(
    credentials: Option<Credentials>,
    (method, path): (&str, &str),
    headers: &[(&str, &str)],
    body: String,
) -> (u16, Value) {
    let request = Request::builder().method(method).uri(path);
    let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    // Without a port, the address cannot be connected to.
    let metric_sources =
        meshvm_http::MetricSources { data_directory: Default::default(), describe_metric: str::to_owned };
    let router = meshvm_http::create_router("no-node".to_owned(), credentials, metric_sources);
    let response = router.oneshot(request.body(Body::from(body)).unwrap()).await.unwrap();
    let status = response.status().as_u16();
    (status, serde_json::from_slice(&to_bytes(response.into_body(), usize::MAX).await.unwrap()).unwrap_or_default())
}

async fn get_status_code(credentials: Option<Credentials>, headers: &[(&str, &str)]) -> u16 {
    send_request(credentials, ("GET", "/openapi.json"), headers, String::new()).await.0
}

#[tokio::test]
async fn node_without_credentials_refuses_foreign_pages() {
    let cases: [(&[_], _); 9] = [
        (&[HOST], 200),
        (&[("host", "localhost:7400"), ("origin", "http://localhost:7400"), ("sec-fetch-site", "same-origin")], 200),
        (&[("host", "[::1]:7400")], 200),
        (&[], 403),
        (&[("host", "example.test:7400"), ("origin", "http://example.test:7400")], 403),
        (&[("host", "127.0.0.1.example.test")], 403),
        (&[HOST, ("origin", "http://127.0.0.1:8000")], 403),
        (&[HOST, ("origin", "null")], 403),
        (&[HOST, ("sec-fetch-site", "cross-site")], 403),
    ];
    for (headers, expected) in cases {
        assert_eq!(get_status_code(None, headers).await, expected, "{headers:?}");
    }
}

#[tokio::test]
async fn node_with_credentials_requires_the_token() {
    let directory = tempfile::tempdir().unwrap();
    meshvm_transport::create_credentials(directory.path(), &[]).unwrap();
    let credentials = Credentials::load_for_client(directory.path()).unwrap();
    let valid = format!("Bearer {}", credentials.get_token());
    for (authorization, expected) in [(valid.as_str(), 200), ("Bearer other", 401), ("Bearer ", 401), ("", 401)] {
        let headers = [("host", "node.example.test"), ("authorization", authorization)];
        assert_eq!(get_status_code(Some(credentials.clone()), &headers).await, expected);
    }
    assert_eq!(get_status_code(Some(credentials), &[HOST]).await, 401);
}

#[tokio::test]
async fn invalid_requests_get_json_errors() {
    let cases = [
        (("POST", "/v1/check"), r#"{"source": "def main(:"}"#.to_owned(), 422, "compile_error"),
        (
            ("POST", "/v1/jobs"),
            r#"{"job_id": "a", "source": "", "inputs": [], "hops": 1}"#.to_owned(),
            400,
            "invalid_request",
        ),
        (
            ("POST", "/v1/jobs"),
            r#"{"source": "def main(request): pass", "inputs": []}"#.to_owned(),
            400,
            "invalid_request",
        ),
        (("POST", "/v1/jobs"), " ".repeat((32 << 20) + 1), 413, "invalid_request"),
        (("POST", "/v1/records?column_type=x"), String::new(), 400, "invalid_request"),
        (("GET", "/v1/record?key=k"), String::new(), 400, "invalid_request"),
        (("GET", "/v1/jobs/a/results?status=done"), String::new(), 400, "invalid_request"),
        (("GET", "/v2"), String::new(), 404, "not_found"),
        (("GET", "/v1/jobs"), String::new(), 503, "unavailable"),
    ];
    for (target, body, expected_status, expected_code) in cases {
        let (status, body) = send_request(None, target, &[HOST], body).await;
        assert_eq!((status, body["error"]["code"].as_str()), (expected_status, Some(expected_code)), "{target:?}");
    }
}

#[tokio::test]
async fn every_described_operation_is_routed() {
    let (_, description) = send_request(None, ("GET", "/openapi.json"), &[HOST], String::new()).await;
    let mut operation_count = 0;
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().filter(|&key| key != "parameters") {
            let (method, path) = (method.to_uppercase(), path.replace(['{', '}'], ""));
            let (status, _) = send_request(None, (&method, &path), &[HOST], String::new()).await;
            assert!(![404, 405].contains(&status), "{method} {path}: {status}");
            operation_count += 1;
        }
    }
    assert_eq!(operation_count, 55);
}

#[tokio::test]
async fn every_operation_refuses_parameters_and_bodies_that_it_does_not_read() {
    let (_, description) = send_request(None, ("GET", "/openapi.json"), &[HOST], String::new()).await;
    for (template, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap().iter().filter(|(name, _)| *name != "parameters") {
            let (method, path) = (method.to_uppercase(), template.replace(['{', '}'], ""));
            let mut requests = vec![(format!("{path}?simulate=true"), "", "simulate")];
            if operation["requestBody"].is_null() {
                requests.push((path, r#"{"dry_run": true}"#, "takes no body"));
            } else if template != "/v1/records" {
                requests.push((path, r#"{"simulate": true}"#, "simulate"));
            }
            for (target, body, expected) in requests {
                let (status, response) = send_request(None, (&method, &target), &[HOST], body.to_owned()).await;
                assert!(status == 400 && response.to_string().contains(expected), "{method} {target}: {response:.300}");
            }
        }
    }
}
