//! SIGHUP, which makes a node read its credentials again.

use anyhow::Result;
use meshvm_transport::Credentials;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

/// From its creation on, SIGHUP does not end the process.
pub(super) struct HangupListener(Signals);

impl HangupListener {
    pub(super) fn new() -> Result<Self> {
        Ok(Self(Signals::new([SIGHUP])?))
    }

    pub(super) fn spawn_handler(mut self, handle_signal: impl Fn() + Send + 'static) -> Result<()> {
        std::thread::Builder::new()
            .name("hangup".to_owned())
            .spawn(move || self.0.forever().for_each(|_| handle_signal()))?;
        Ok(())
    }
}

pub(super) fn reload_credentials(credentials: Option<&Credentials>) {
    match credentials.map(Credentials::reload_files) {
        Some(Ok(())) => tracing::info!("SIGHUP: reloaded the credentials"),
        Some(Err(error)) => tracing::error!("SIGHUP: keeping the previous credentials: {error}"),
        None => tracing::info!("SIGHUP: the node has no credentials to reload"),
    }
}
