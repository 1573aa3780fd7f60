//! The administrator, who changes the retention and the tokens, and checks that no late request has reverted a change.

use std::cell::RefCell;
use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::try_join3;
use meshvm_client::{AccessRole, Client, ClientError, Retention};
use meshvm_protocol::{ClusterRequest, ClusterResponse, Response, ShardRequest, TokenRequest};
use rand::seq::IteratorRandom;

use super::Context;
use crate::violation::require;
use crate::{Scenario, Violation};

/// The share of the seeds without late requests that have these rounds.
const SEED_SHARE: f64 = 0.15;
const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// Fewer than the revoked tokens that a cluster remembers.
const ROUND_COUNT_MAX: usize = 50;

fn build_retention(round_index: u32) -> Retention {
    Retention { retention_seconds: NonZeroU64::new(round_index.into()) }
}

/// Each name is used again two rounds later.
fn format_token_name(round_index: u32) -> String {
    format!("token{}", round_index % 2)
}

impl Context {
    /// Runs rounds until the faults end.
    pub(super) async fn change_settings(&self, scenario: &Scenario) -> Result<(), Violation> {
        let is_enabled = scenario.has_late_requests || (scenario.has_client_rounds && self.draw_bool(SEED_SHARE));
        for index in self.iter_rounds(scenario, is_enabled).take(ROUND_COUNT_MAX) {
            let created_token = RefCell::new(None);
            let observe = |_, request: &ShardRequest, _: Option<&Response>| {
                if let ShardRequest::Cluster(ClusterRequest::Tokens(TokenRequest::Create(token))) = request {
                    created_token.replace(Some(token.clone()));
                }
            };
            let command = self.prepare_command(format!("settings of round {index}")).with_observer(&observe);
            let retention = command.repeat(async |client| client.set_retention(build_retention(index)).await);
            let revoke = async |client: Client| match index.checked_sub(1).map(format_token_name) {
                None => Ok(()),
                Some(name) => match client.revoke_token(name).await {
                    Err(ClientError::RevocationPending { .. }) => Ok(()),
                    outcome => outcome.map(drop),
                },
            };
            // The repeat of an interrupted creation would be refused, because its secret is lost.
            let creation =
                command.run(async |client| client.create_token(format_token_name(index), AccessRole::Writer).await);
            try_join3(retention, command.repeat(revoke), creation).await?;
            self.history.borrow_mut().last_settings_round = created_token.take().map(|token| (index, token));
            self.maintain_node().await?;
            self.sleep_randomly(ROUND_INTERVAL_MAX).await;
            self.check_settings().await?;
            self.count_event("settings rounds");
        }
        Ok(())
    }

    /// Sends the requests that free a node's memory and disk space. No other promise may depend on their outcome.
    async fn maintain_node(&self) -> Result<(), Violation> {
        let node = self.map.members.keys().copied().choose(&mut self.get_scheduler().random).expect("there are nodes");
        let maintain = async |client: Client| {
            let requests = futures::future::join(client.request_checkpoints(), client.compact_store(node));
            Ok(tokio::time::timeout(ROUND_INTERVAL_MAX, requests).await.is_ok())
        };
        Ok(self.prepare_command(format!("cluster compact {node}")).attempt(maintain).await.map(drop)?)
    }

    pub(super) async fn check_settings(&self) -> Result<(), Violation> {
        let Some((index, token)) = self.history.borrow().last_settings_round.clone() else { return Ok(()) };
        // The client's list omits the hashes.
        let valid_tokens = RefCell::new(Vec::new());
        let observe = |_, _: &ShardRequest, response: Option<&Response>| {
            if let Some(Response::Cluster(ClusterResponse::Tokens(table))) = response {
                valid_tokens.replace(table.valid.clone());
            }
        };
        let read = async |client: Client| futures::try_join!(client.get_retention(), client.list_tokens());
        let (retention, list) = self.prepare_command("settings").with_observer(&observe).repeat(read).await?;
        let has_token = list.tokens.iter().map(|token| token.name.clone()).eq([format_token_name(index)]);
        let is_expected = retention == build_retention(index) && has_token && valid_tokens.take() == [token];
        require!(
            is_expected,
            LateRequestsAreHarmless,
            "after round {index}, the settings are {retention:?} and {list:?}"
        );
        Ok(())
    }
}
