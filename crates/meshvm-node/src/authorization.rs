//! Applies a client's token to each of its requests and responses. A node without credentials has no sessions.

use meshvm_protocol::{
    AccessRole, CLUSTER_TOKEN_NAME, CatalogRequest, ClusterRequest, ClusterResponse, Request, RequestError, Response,
    ShardRequest, SubmissionRequest, TokenRequest, TokenTable,
};
use meshvm_transport::Session;

const OUTDATED_TOKENS_RETRY_DELAY_MS: u32 = 20;

/// Also sets the submitter of a new job.
pub(crate) fn authorize_request(request: &mut Request, session: Option<&Session>) -> Result<(), RequestError> {
    if let Some(session) = session {
        session.check_role(request.get_required_role()).map_err(RequestError::Forbidden)?;
    }
    let (Request::Shard(_, request) | Request::Forward(.., request)) = request else { return Ok(()) };
    if session.is_some_and(Session::has_outdated_tokens) {
        let reason = "the node of the HTTP API lacks the latest change of the tokens".to_owned();
        return Err(RequestError::Busy { reason, retry_after_ms: OUTDATED_TOKENS_RETRY_DELAY_MS, progress: None });
    }
    match (request.strip_fence_mut(), session) {
        (
            ShardRequest::Catalog(CatalogRequest::Submission { request: SubmissionRequest::Open(opening), .. }),
            Some(session),
        ) => {
            // The HTTP API has the cluster's token, and names its own caller.
            let caller = opening.submitter.take().filter(|_| session.name == CLUSTER_TOKEN_NAME);
            opening.submitter = Some(caller.unwrap_or_else(|| session.name.clone()));
            Ok(())
        }
        (ShardRequest::Cluster(ClusterRequest::Tokens(TokenRequest::Create(_))), None) => Err(RequestError::Invalid(
            "this cluster checks no tokens, because its nodes were started without --credentials".to_owned(),
        )),
        _ => Ok(()),
    }
}

pub(crate) fn redact_response(response: &mut Response, session: Option<&Session>) {
    if let Response::Cluster(ClusterResponse::ClusterMap(map)) = response
        && session.is_some_and(|session| session.role < AccessRole::Admin)
    {
        map.tokens = TokenTable::default();
    }
}
