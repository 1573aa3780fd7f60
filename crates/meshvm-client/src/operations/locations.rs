//! Adding, listing and removing the locations that nodes may use.

use meshvm_protocol::{ControlRequest, LocationTable, OperationResponse, RequestError, StorageUrl};
use serde::Serialize;

use crate::{Client, ClientError, Result};

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Location {
    pub name: String,
    pub url: StorageUrl,
}

#[derive(Debug, Serialize)]
pub struct LocationList {
    pub locations: Vec<Location>,
}

impl Client {
    /// Succeeds also if the location exists with this URL.
    pub async fn add_location(&self, name: String, url: StorageUrl) -> Result<Location> {
        self.change_location(self.read_locations().await?.version, &name, Some(&url)).await?;
        Ok(Location { name, url })
    }

    pub async fn list_locations(&self) -> Result<LocationList> {
        let urls = self.read_locations().await?.urls.into_iter();
        Ok(LocationList { locations: urls.map(|(name, url)| Location { name, url }).collect() })
    }

    pub async fn remove_location(&self, name: String) -> Result<Location> {
        let LocationTable { version, mut urls } = self.read_locations().await?;
        let url = urls.remove(&name).ok_or_else(|| RequestError::LocationNotFound(name.clone()))?;
        self.change_location(version, &name, None).await?;
        Ok(Location { name, url })
    }

    async fn read_locations(&self) -> Result<LocationTable> {
        self.send_location_request(ControlRequest::ListLocations).await
    }

    async fn change_location(&self, mut version: u64, name: &str, url: Option<&StorageUrl>) -> Result<()> {
        loop {
            let request = ControlRequest::ChangeLocation { version, name: name.to_owned(), url: url.cloned() };
            let table = self.send_location_request(request).await?;
            if table.urls.get(name) == url {
                return Ok(());
            }
            version = table.version;
        }
    }

    async fn send_location_request(&self, request: ControlRequest) -> Result<LocationTable> {
        match self.send_control_request(request).await? {
            OperationResponse::Locations(table) => Ok(table),
            _ => Err(ClientError::unexpected_response("the locations")),
        }
    }
}
