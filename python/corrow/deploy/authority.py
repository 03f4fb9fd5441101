"""A cluster's certificate authority."""

import ipaddress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

# Valid at all times, so that no wrong clock refuses a certificate.
_FIRST_DAY = datetime(1960, 1, 1)
_LAST_DAY = datetime(9999, 12, 31)


@dataclass(frozen=True)
class Identity:
    """A certificate and its private key, both as PEM."""

    certificate: str
    key: str


def new_authority(cluster_id: str) -> Identity:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(f"Corrow cluster {cluster_id}")
    draft = _draft(name, key).issuer_name(name).add_extension(x509.BasicConstraints(True, 0), critical=True)
    return _identity(draft.sign(key, hashes.SHA256()), key)


def issue(authority: Identity, node_id: int, host: str) -> Identity:
    """A node's identity. It serves as both server and client, since nodes call each other."""
    key = ec.generate_private_key(ec.SECP256R1())
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    draft = (
        _draft(_name(f"node-{node_id}"), key)
        .issuer_name(x509.load_pem_x509_certificate(authority.certificate.encode()).subject)
        .add_extension(x509.BasicConstraints(False, None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(x509.SubjectAlternativeName([_host_name(host)]), critical=False)
    )
    return _identity(draft.sign(_signer(authority), hashes.SHA256()), key)


def with_all_dates(authority: Identity, certificate: str) -> str:
    """Releases before 0.6.0 gave fewer. The key stays, and the serial number, by which it is revoked."""
    old = x509.load_pem_x509_certificate(certificate.encode())
    if old.not_valid_before_utc.year <= _FIRST_DAY.year:
        return certificate
    draft = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, _FIRST_DAY, _LAST_DAY, [*old.extensions]
    )
    return draft.sign(_signer(authority), hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def _signer(authority: Identity) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(authority.key.encode(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def serial_of(certificate: Path, authority: str) -> str:
    """As `openssl x509 -serial` prints it. Empty unless that file holds a certificate from `authority`."""
    try:
        parsed = x509.load_pem_x509_certificate(certificate.read_bytes())
        parsed.verify_directly_issued_by(x509.load_pem_x509_certificate(authority.encode()))
    except (OSError, ValueError, InvalidSignature):
        return ""
    number = parsed.serial_number
    return number.to_bytes((number.bit_length() + 7) // 8).hex().upper()


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _draft(subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_FIRST_DAY,
        not_valid_after=_LAST_DAY,
    )


def _identity(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> Identity:
    pem = serialization.Encoding.PEM
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return Identity(certificate.public_bytes(pem).decode(), private.decode())
