//! Opens buckets with the credentials and endpoints of the node's environment.
//!
//! Without other credentials, each builder of `object_store` asks an instance metadata service. The conditions here mirror
//! the branches of their `build` methods that precede that one.

use std::collections::BTreeMap;
use std::path::Path;
use std::str::FromStr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_protocol::{Scheme, StorageUrl};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::local::LocalFileSystem;
use object_store::{BackoffConfig, ObjectStore, RetryConfig};

use super::listings::CheckedConnector;

/// Lets a node get its credentials from the metadata service of its machine, so that it needs no stored key. Off by default,
/// because every writer can then use that identity within the locations. Turn it on if the identity allows only what the
/// cluster needs (journal/decisions/persisted-operations.md).
const INSTANCE_CREDENTIALS_VARIABLE: &str = "MESHVM_INSTANCE_CREDENTIALS";
const RETRY_TIMEOUT_VARIABLE: &str = "MESHVM_STORAGE_RETRY_SECONDS";
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const BACKOFF_MAX: Duration = Duration::from_secs(3);
const GCLOUD_CREDENTIALS_PATH: &str = ".config/gcloud/application_default_credentials.json";

pub trait StoreProvider: Send + Sync {
    /// Returns the whole bucket of `url`, or the whole file system, without sending a request.
    fn open_bucket(&self, url: &StorageUrl) -> Result<Arc<dyn ObjectStore>, String>;
}

type OpenBucket = (Scheme, String, Arc<dyn ObjectStore>);

pub struct EnvironmentStores {
    variables: BTreeMap<String, String>,
    /// They keep their connections and temporary credentials.
    buckets: Mutex<Vec<OpenBucket>>,
}

fn is_enabled(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str())
}

/// Whether `settings` has all of `keys`.
fn has_keys<K: PartialEq>(settings: &[(K, &str)], keys: &[K]) -> bool {
    keys.iter().all(|key| settings.iter().any(|setting| setting.0 == *key))
}

fn find_setting<'a, K: PartialEq>(settings: &[(K, &'a str)], key: K) -> &'a str {
    settings.iter().rfind(|setting| setting.0 == key).map_or("", |setting| setting.1)
}

impl EnvironmentStores {
    pub fn read() -> Self {
        let convert = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self::from_variables(std::env::vars_os().filter_map(convert))
    }

    pub(super) fn from_variables(variables: impl Iterator<Item = (String, String)>) -> Self {
        Self { variables: variables.filter(|(_, value)| !value.is_empty()).collect(), buckets: Mutex::default() }
    }

    /// As the `from_env` methods of the builders.
    fn list_settings<K: FromStr>(&self, prefix: &str) -> Vec<(K, &str)> {
        let variables = self.variables.iter().filter(|(name, _)| name.starts_with(prefix));
        variables.filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, &value[..]))).collect()
    }

    fn require_credentials(&self, has_credentials: bool, variable_names: &str) -> Result<(), String> {
        if has_credentials || self.variables.get(INSTANCE_CREDENTIALS_VARIABLE).is_some_and(|value| is_enabled(value)) {
            return Ok(());
        }
        Err(format!(
            "the node has no credentials; start every node with {variable_names}, or with \
             {INSTANCE_CREDENTIALS_VARIABLE}=1 to use those of the instance metadata service"
        ))
    }

    fn create_retry_config(&self) -> Result<RetryConfig, String> {
        let parse_timeout = |text: &String| {
            let timeout = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
            timeout.ok_or_else(|| format!("{RETRY_TIMEOUT_VARIABLE} is {text:?}, which is no number of seconds"))
        };
        let retry_timeout =
            self.variables.get(RETRY_TIMEOUT_VARIABLE).map_or(Ok(DEFAULT_RETRY_TIMEOUT), parse_timeout)?;
        let backoff = BackoffConfig { max_backoff: BACKOFF_MAX, ..BackoffConfig::default() };
        Ok(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout })
    }

    fn open_s3(&self, bucket: &str) -> Result<impl ObjectStore, String> {
        use AmazonS3ConfigKey as Key;
        let settings = self.list_settings("AWS_");
        let has_credentials = has_keys(&settings, &[Key::AccessKeyId])
            || has_keys(&settings, &[Key::WebIdentityTokenFile, Key::RoleArn])
            || is_enabled(find_setting(&settings, Key::SkipSignature));
        self.require_credentials(has_credentials, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?;
        let builder =
            settings.into_iter().fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value));
        builder
            .with_bucket_name(bucket)
            .with_retry(self.create_retry_config()?)
            .with_http_connector(CheckedConnector)
            .build()
            .map_err(|error| error.to_string())
    }

    fn open_gcs(&self, bucket: &str) -> Result<impl ObjectStore, String> {
        use GoogleConfigKey as Key;
        let settings = self.list_settings("GOOGLE_");
        let keys = [Key::ServiceAccount, Key::ServiceAccountKey, Key::ApplicationCredentials, Key::BearerToken];
        let has_credentials = keys.iter().any(|&key| has_keys(&settings, &[key]))
            || self.variables.get("HOME").is_some_and(|home| Path::new(home).join(GCLOUD_CREDENTIALS_PATH).exists())
            || is_enabled(find_setting(&settings, Key::SkipSignature));
        self.require_credentials(has_credentials, "GOOGLE_APPLICATION_CREDENTIALS")?;
        let builder = settings
            .into_iter()
            .fold(GoogleCloudStorageBuilder::new(), |builder, (key, value)| builder.with_config(key, value));
        builder
            .with_bucket_name(bucket)
            .with_retry(self.create_retry_config()?)
            .with_http_connector(CheckedConnector)
            .build()
            .map_err(|error| error.to_string())
    }

    fn open_azure(&self, container: &str) -> Result<impl ObjectStore, String> {
        use AzureConfigKey as Key;
        let mut settings = self.list_settings("AZURE_");
        settings.extend(self.variables.get("IDENTITY_ENDPOINT").map(|endpoint| (Key::MsiEndpoint, &endpoint[..])));
        let has_credentials = match find_setting(&settings, Key::CredentialType) {
            "" | "auto" => {
                [Key::AccessKey, Key::Token, Key::SasKey].iter().any(|&key| has_keys(&settings, &[key]))
                    || has_keys(&settings, &[Key::ClientId, Key::AuthorityId, Key::FederatedTokenFile])
                    || has_keys(&settings, &[Key::ClientId, Key::AuthorityId, Key::ClientSecret])
                    || [Key::UseAzureCli, Key::UseEmulator, Key::SkipSignature]
                        .iter()
                        .any(|&key| is_enabled(find_setting(&settings, key)))
            }
            credential_type => credential_type != "managed_identity",
        };
        self.require_credentials(has_credentials, "AZURE_STORAGE_ACCOUNT_NAME and AZURE_STORAGE_ACCOUNT_KEY")?;
        let builder = settings
            .into_iter()
            .fold(MicrosoftAzureBuilder::new(), |builder, (key, value)| builder.with_config(key, value));
        builder
            .with_container_name(container)
            .with_retry(self.create_retry_config()?)
            .build()
            .map_err(|error| error.to_string())
    }
}

impl StoreProvider for EnvironmentStores {
    fn open_bucket(&self, url: &StorageUrl) -> Result<Arc<dyn ObjectStore>, String> {
        let (scheme, name, mut buckets) = (url.get_scheme(), url.get_bucket(), self.buckets.lock().unwrap());
        if let Some((.., bucket)) = buckets.iter().find(|bucket| (bucket.0, &bucket.1[..]) == (scheme, name)) {
            return Ok(bucket.clone());
        }
        // It fails if a provider is installed already.
        #[expect(deprecated, reason = "`meshvm-transport` uses the same provider")]
        let _ = tokio_rustls::rustls::crypto::ring::default_provider().install_default();
        let bucket: Arc<dyn ObjectStore> = match scheme {
            Scheme::S3 => Arc::new(self.open_s3(name)?),
            Scheme::Gcs => Arc::new(self.open_gcs(name)?),
            Scheme::Azure => Arc::new(self.open_azure(name)?),
            Scheme::File => Arc::new(LocalFileSystem::new()),
        };
        buckets.push((scheme, name.to_owned(), bucket.clone()));
        Ok(bucket)
    }
}
