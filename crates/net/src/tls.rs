//! TLS 1.3 in which each end proves its node's key, as a raw public key (RFC 7250).
//!
//! Any key passes the handshake, so that a refusal can say why. [`privacy`](crate::privacy) judges it.

use std::{io, sync::Arc};

use commonware_codec::Encode;
use commonware_cryptography::ed25519::PrivateKey;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{
    TlsAcceptor, TlsConnector, TlsStream,
    rustls::{
        ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
        SignatureScheme,
        client::{
            AlwaysResolvesClientRawPublicKeys, Resumption,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        },
        crypto::{
            CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs,
            verify_tls13_signature_with_raw_key,
        },
        pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
        server::{
            AlwaysResolvesServerRawPublicKeys,
            danger::{ClientCertVerified, ClientCertVerifier},
        },
        sign::CertifiedKey,
        version::TLS13,
    },
};

use crate::pass::Key;

/// The first byte of a handshake. HTTP/2 begins with a letter.
pub(crate) const FIRST_BYTE: u8 = 0x16;
/// What RFC 8410 puts before the 32 bytes of a private and of a public Ed25519 key.
const PRIVATE: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub(crate) struct Tls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Tls {
    pub(crate) fn new(own: &PrivateKey) -> Result<Self, Error> {
        Self::showing(raw_key(own)?.into())
    }

    fn showing(key: Arc<CertifiedKey>) -> Result<Self, Error> {
        // With this exchange alone, each side's part of the handshake fits one packet.
        let kx_groups = vec![aws_lc_rs::kx_group::X25519];
        let provider = Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() });
        let verifier = Arc::new(AnyKey(provider.signature_verification_algorithms));

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.clone())));
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
        (server.send_tls13_tickets, client.resumption) = (0, Resumption::disabled());
        client.enable_sni = false;
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<(TlsStream<S>, Key)> {
        with_key(self.acceptor.accept(stream).await?.into())
    }

    pub(crate) async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<(TlsStream<S>, Key)> {
        let name = ServerName::try_from("kestrel").expect("it is a valid name");
        with_key(self.connector.connect(name, stream).await?.into())
    }
}

fn raw_key(own: &PrivateKey) -> Result<CertifiedKey, Error> {
    let private = PrivatePkcs8KeyDer::from([PRIVATE, &own.encode()].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&private)?;
    let public = Vec::from_iter(signer.public_key().map(|it| it.to_vec().into()));
    Ok(CertifiedKey::new(public, signer))
}

fn with_key<S>(stream: TlsStream<S>) -> io::Result<(TlsStream<S>, Key)> {
    let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let key = shown.and_then(|it| it.strip_prefix(PUBLIC)?.try_into().ok());
    Ok((stream, key.ok_or(io::ErrorKind::InvalidData)?))
}

/// Accepts whoever holds the key that it shows.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

/// The part that rustls asks alike of both verifiers.
macro_rules! verifies_raw_keys {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("only TLS 1.3 is spoken".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    verifies_raw_keys!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyKey {
    verifies_raw_keys!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;

    use super::*;

    #[tokio::test]
    async fn neither_end_can_show_a_key_that_it_does_not_hold() {
        let [own, other] = [0, 1].map(|it| raw_key(&PrivateKey::from_seed(it)).unwrap());
        let forged = CertifiedKey::new(other.cert, own.key.clone());
        let [honest, forger] = [own, forged].map(|it| Tls::showing(it.into()).unwrap());
        let passes = async |server: &Tls, client: &Tls| {
            let (near, far) = tokio::io::duplex(1 << 16);
            tokio::try_join!(server.accept(near), client.connect(far)).is_ok()
        };
        assert!(passes(&honest, &honest).await);
        assert!(!passes(&honest, &forger).await && !passes(&forger, &honest).await);
    }
}
