//! Change feeds (see `docs/architecture/feeds.md`).

mod cursor;
mod format;
pub(crate) mod management;
pub(crate) mod reader;

use meshvm_protocol::{FeedRequest, FeedResponse, FeedTable, Response, ShardId, ShardRequest};

use crate::{Client, ClientError, Result};

fn extract_feed_response(response: Response) -> Result<FeedResponse> {
    match response {
        Response::Feeds(response) => Ok(response),
        _ => Err(ClientError::unexpected_response("the response of a feed")),
    }
}

impl Client {
    async fn send_feed_request(&self, shard: ShardId, request: FeedRequest) -> Result<FeedResponse> {
        extract_feed_response(self.send_request(shard, ShardRequest::Feeds(request)).await?)
    }

    pub(crate) async fn broadcast_feed_request(&self, request: FeedRequest) -> Result<Vec<Response>> {
        let responses =
            self.broadcast_request(self.map().data_shards().collect(), ShardRequest::Feeds(request)).await?;
        Ok(responses.into_iter().map(|(_, response)| response).collect())
    }

    async fn request_feed_table(&self, request: FeedRequest) -> Result<FeedTable> {
        match self.send_feed_request(ShardId::METADATA, request).await? {
            FeedResponse::Table(table) => Ok(table),
            _ => Err(ClientError::unexpected_response("the table of feeds")),
        }
    }
}
