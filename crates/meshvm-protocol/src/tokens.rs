//! The named tokens of clients. They are a part of the cluster map, so every node has them on its own disk.

use serde::{Deserialize, Serialize};

use crate::AccessRole;

/// The name of the token in the nodes' credentials.
pub const CLUSTER_TOKEN_NAME: &str = "cluster";
const TOKEN_COUNT_MAX: usize = 1000;
const REVOKED_TOKEN_COUNT_MAX: usize = 100;
const NAME_LENGTH_MAX: usize = 64;

/// The BLAKE3 hash of a token. A token has 256 random bits, so it needs neither a salt nor a slow hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedToken {
    pub name: String,
    pub role: AccessRole,
    pub hash: TokenHash,
    /// Milliseconds since the Unix epoch, by the clock of the creating client.
    pub created_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenRequest {
    List,
    Create(NamedToken),
    /// By hash, so that a delayed request cannot revoke a later token of the same name.
    Revoke(TokenHash),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTable {
    pub valid: Vec<NamedToken>,
    /// The latest ones, oldest first, so that a delayed request cannot create one again.
    pub revoked: Vec<NamedToken>,
    /// The versions of the map that have changed only this table or the cluster version, and so need no new placement.
    pub change_count: u64,
    /// The version of the cluster map that had the last change.
    pub map_version: u64,
}

impl TokenTable {
    /// Returns whether `request` has changed the table.
    pub fn apply_request(&mut self, request: TokenRequest, next_map_version: u64) -> Result<bool, String> {
        match request {
            TokenRequest::List => return Ok(false),
            TokenRequest::Create(token)
                if self.valid.iter().chain(&self.revoked).any(|known| known.hash == token.hash) =>
            {
                return Ok(false);
            }
            TokenRequest::Create(token) => {
                self.check_new_name(&token.name)?;
                self.valid.push(token);
            }
            TokenRequest::Revoke(hash) => {
                let Some(index) = self.valid.iter().position(|token| token.hash == hash) else { return Ok(false) };
                self.revoked.push(self.valid.remove(index));
                self.revoked.drain(..self.revoked.len().saturating_sub(REVOKED_TOKEN_COUNT_MAX));
            }
        }
        self.change_count += 1;
        self.map_version = next_map_version;
        Ok(true)
    }

    /// For a table that may lack revocations.
    pub fn revoke_all(&mut self, next_map_version: u64) {
        self.revoked.append(&mut self.valid);
        self.change_count += 1;
        self.map_version = next_map_version;
    }

    fn check_new_name(&self, name: &str) -> Result<(), String> {
        let is_allowed = |character: char| character.is_ascii_alphanumeric() || "._@-".contains(character);
        let has_valid_start = name.starts_with(|character: char| character.is_ascii_alphanumeric());
        if name.len() > NAME_LENGTH_MAX || !has_valid_start || !name.chars().all(is_allowed) {
            Err(format!(
                "a token name must have 1 to {NAME_LENGTH_MAX} ASCII letters, digits or characters of `._@-`, and start \
                 with a letter or digit"
            ))
        } else if name == CLUSTER_TOKEN_NAME {
            Err(format!("the name {name:?} is reserved for the token in the nodes' credentials"))
        } else if self.valid.iter().any(|token| token.name == name) {
            Err(format!("token {name:?} already exists; revoke it first, or choose another name"))
        } else if self.valid.len() >= TOKEN_COUNT_MAX {
            Err(format!("the cluster has {TOKEN_COUNT_MAX} tokens, which is the limit"))
        } else {
            Ok(())
        }
    }
}

#[test]
fn delayed_requests_change_nothing() {
    let create_request = |name: &str, byte| {
        let (name, hash) = (name.to_owned(), TokenHash([byte; 32]));
        TokenRequest::Create(NamedToken { name, role: AccessRole::Writer, hash, created_at_ms: 0 })
    };
    let requests = [create_request("a", 1), TokenRequest::Revoke(TokenHash([1; 32])), create_request("a", 2)];
    let mut table = TokenTable::default();
    for expected in [true, false] {
        requests.iter().for_each(|request| assert_eq!(table.apply_request(request.clone(), 1), Ok(expected)));
    }
    for name in ["a", "", "..", "a b", CLUSTER_TOKEN_NAME, &"a".repeat(65)] {
        assert!(table.apply_request(create_request(name, 3), 1).is_err(), "{name:?}");
    }
    assert_eq!(Vec::from_iter(table.valid.iter().map(|token| token.hash)), [TokenHash([2; 32])]);
}
