//! The tokens that a node accepts, and what the client that has presented one may do.

use std::collections::HashMap;

use meshvm_protocol::{AccessRole, CLUSTER_TOKEN_NAME, NamedToken, TokenHash, TokenTable};
use tokio::sync::watch;

/// Final, whereas an unknown token may be one that has not reached the node yet.
pub const REVOKED_TOKEN_REFUSAL: &str = "the token is revoked";

pub fn generate_token() -> String {
    // The thread's generator is cryptographically secure and seeded by the operating system.
    format_token(rand::random())
}

pub fn format_token(secret: [u8; 32]) -> String {
    hex::encode(secret)
}

pub fn hash_token(token: &str) -> TokenHash {
    TokenHash(blake3::hash(token.as_bytes()).into())
}

/// Only hashes are compared, so the time of a comparison reveals nothing about a token.
#[derive(Default)]
struct AcceptedTokens {
    cluster_hashes: Vec<TokenHash>,
    named_tokens: HashMap<TokenHash, NamedToken>,
    revoked_hashes: Vec<TokenHash>,
    /// `None` in a process that is no node.
    map_version: Option<u64>,
    is_removed: bool,
    is_empty: bool,
    receipt_key: [u8; 32],
}

impl AcceptedTokens {
    fn find_token(&self, hash: TokenHash) -> Option<(&str, AccessRole)> {
        if self.cluster_hashes.contains(&hash) {
            return Some((CLUSTER_TOKEN_NAME, AccessRole::Admin));
        }
        self.named_tokens.get(&hash).map(|token| (token.name.as_str(), token.role))
    }
}

#[derive(Default)]
pub struct Authenticator(watch::Sender<AcceptedTokens>);

impl Authenticator {
    pub fn open_session(&self, token: &str) -> Option<Session> {
        let (hash, tokens) = (hash_token(token), self.0.subscribe());
        let (name, role) = tokens.borrow().find_token(hash).map(|(name, role)| (name.to_owned(), role))?;
        Some(Session { name, role, hash, tokens, client_map_version: None })
    }

    pub(crate) fn describe_refusal(&self, token: &str) -> &'static str {
        let is_revoked = self.0.borrow().revoked_hashes.contains(&hash_token(token));
        if is_revoked { REVOKED_TOKEN_REFUSAL } else { "the token is not this cluster's token" }
    }

    /// Takes a read lock only, unless `table` has changed.
    pub fn update_named_tokens(&self, table: &TokenTable) {
        if self.0.borrow().map_version < Some(table.map_version) {
            self.0.send_modify(|tokens| {
                tokens.named_tokens = table.valid.iter().map(|token| (token.hash, token.clone())).collect();
                tokens.revoked_hashes = table.revoked.iter().map(|token| token.hash).collect();
                tokens.map_version = Some(table.map_version);
            });
        }
    }

    /// Returns the `TokenTable::map_version` against which this node's HTTP API checks its callers.
    pub(crate) fn get_map_version(&self) -> Option<u64> {
        self.0.borrow().map_version
    }

    /// Whether the node is no member of its own map. No revocation waits for it, so its named tokens may be outdated.
    pub fn is_removed(&self) -> bool {
        self.0.borrow().is_removed
    }

    pub fn set_removed(&self, is_removed: bool) {
        if self.is_removed() != is_removed {
            self.0.send_modify(|tokens| tokens.is_removed = is_removed);
        }
    }

    /// Whether the node has started empty and has no map from its cluster yet, so that it knows none of the named tokens.
    pub fn is_empty_node(&self) -> bool {
        self.0.borrow().is_empty
    }

    pub fn set_empty_node(&self, is_empty: bool) {
        if self.is_empty_node() != is_empty {
            self.0.send_modify(|tokens| tokens.is_empty = is_empty);
        }
    }

    /// Returns a key that follows the cluster's first token.
    pub fn get_receipt_key(&self) -> [u8; 32] {
        self.0.borrow().receipt_key
    }

    pub(crate) fn set_cluster_tokens(&self, cluster_tokens: &[String]) {
        self.0.send_modify(|tokens| {
            tokens.cluster_hashes = cluster_tokens.iter().map(|token| hash_token(token)).collect();
            let first_token = cluster_tokens.first().map_or("", String::as_str);
            tokens.receipt_key = blake3::derive_key("meshvm receipts", first_token.as_bytes());
        });
    }
}

/// A token that was valid when a client presented it.
#[derive(Clone)]
pub struct Session {
    pub name: String,
    pub role: AccessRole,
    hash: TokenHash,
    tokens: watch::Receiver<AcceptedTokens>,
    /// The client's `Authenticator::get_map_version` at its handshake.
    pub(crate) client_map_version: Option<u64>,
}

impl Session {
    pub fn check_role(&self, required_role: AccessRole) -> Result<(), String> {
        let Self { name, role, .. } = self;
        if self.tokens.borrow().find_token(self.hash).is_none() {
            Err(format!("token {name:?} is revoked"))
        } else if *role < required_role {
            Err(format!("token {name:?} has the role {role}, but this request needs the role {required_role}"))
        } else {
            Ok(())
        }
    }

    /// Whether the client is a node that lacks a change of the tokens, so that it may act for a revoked one.
    pub fn has_outdated_tokens(&self) -> bool {
        self.client_map_version.is_some() && self.client_map_version < self.tokens.borrow().map_version
    }

    pub async fn wait_for_revocation(&mut self) {
        // An error means that the node's credentials are dropped, which ends the session too.
        let _ = self.tokens.wait_for(|tokens| tokens.find_token(self.hash).is_none()).await;
    }
}
