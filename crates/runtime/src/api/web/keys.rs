//! Keys for signatures: their forms in DER, and ring's use of them. Nothing here knows JavaScript.

use ring::agreement::{self, EphemeralPrivateKey};
use ring::rand::SystemRandom;
use ring::rsa::{KeyPairComponents, PublicKeyComponents};
use ring::signature::{
    self as schemes, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair, UnparsedPublicKey,
};
use yasna::models::ObjectIdentifier;
use yasna::{ASN1Result, BERReader, BERReaderSeq, DERWriter, Tag};

/// What ring signs with, and what it verifies with.
const RSA_SIGNING_BITS: [usize; 3] = [2048, 3072, 4096];
const RSA_BITS: std::ops::RangeInclusive<usize> = 2048..=8192;
/// Begins a point of a curve that is given by both of its coordinates.
const UNCOMPRESSED: &[u8] = &[4];

#[derive(Clone, Copy)]
pub enum KeyType {
    Rsa,
    Ecdsa(&'static Curve),
    Ed25519,
}

pub struct Curve {
    id: &'static [u64],
    /// Of a coordinate.
    bytes: usize,
    signing: &'static schemes::EcdsaSigningAlgorithm,
    verifying: &'static schemes::EcdsaVerificationAlgorithm,
    agreement: &'static agreement::Algorithm,
}

impl Curve {
    /// Ring tells that only as it agrees on a secret.
    fn has_point(&self, point: &[u8]) -> bool {
        let point = agreement::UnparsedPublicKey::new(self.agreement, point);
        let own = EphemeralPrivateKey::generate(self.agreement, &SystemRandom::new());
        own.and_then(|own| agreement::agree_ephemeral(own, &point, |_| ())).is_ok()
    }
}

static P256: Curve = Curve {
    id: &[1, 2, 840, 10045, 3, 1, 7],
    bytes: 32,
    signing: &schemes::ECDSA_P256_SHA256_FIXED_SIGNING,
    verifying: &schemes::ECDSA_P256_SHA256_FIXED,
    agreement: &agreement::ECDH_P256,
};
static P384: Curve = Curve {
    id: &[1, 3, 132, 0, 34],
    bytes: 48,
    signing: &schemes::ECDSA_P384_SHA384_FIXED_SIGNING,
    verifying: &schemes::ECDSA_P384_SHA384_FIXED,
    agreement: &agreement::ECDH_P384,
};

impl KeyType {
    pub fn named(name: &str) -> Option<KeyType> {
        match name {
            "RSA" => Some(KeyType::Rsa),
            "P-256" => Some(KeyType::Ecdsa(&P256)),
            "P-384" => Some(KeyType::Ecdsa(&P384)),
            "Ed25519" => Some(KeyType::Ed25519),
            _ => None,
        }
    }

    /// How many parts a public key has, and how many a private one.
    fn part_counts(self) -> [usize; 2] {
        match self {
            KeyType::Rsa => [2, 8],
            KeyType::Ecdsa(_) => [2, 3],
            KeyType::Ed25519 => [1, 2],
        }
    }

    /// Its `AlgorithmIdentifier`, in DER.
    fn identifier(self) -> Vec<u8> {
        let id = |id| der(|it| it.write_oid(&ObjectIdentifier::from_slice(id)));
        match self {
            KeyType::Rsa => sequence([id(&[1, 2, 840, 113549, 1, 1, 1]), der(|it| it.write_null())]),
            KeyType::Ecdsa(curve) => sequence([id(&[1, 2, 840, 10045, 2, 1]), id(curve.id)]),
            KeyType::Ed25519 => sequence([id(&[1, 3, 101, 112])]),
        }
    }
}

/// How an RSA key is used. Other keys have only one way.
#[derive(Clone, Copy)]
pub struct Scheme {
    pub hash_bits: usize,
    pub is_pss: bool,
}

impl Scheme {
    fn padding(self) -> (&'static dyn schemes::RsaEncoding, &'static schemes::RsaParameters) {
        match (self.is_pss, self.hash_bits) {
            (false, 256) => (&schemes::RSA_PKCS1_SHA256, &schemes::RSA_PKCS1_2048_8192_SHA256),
            (false, 384) => (&schemes::RSA_PKCS1_SHA384, &schemes::RSA_PKCS1_2048_8192_SHA384),
            (false, _) => (&schemes::RSA_PKCS1_SHA512, &schemes::RSA_PKCS1_2048_8192_SHA512),
            (true, 256) => (&schemes::RSA_PSS_SHA256, &schemes::RSA_PSS_2048_8192_SHA256),
            (true, 384) => (&schemes::RSA_PSS_SHA384, &schemes::RSA_PSS_2048_8192_SHA384),
            (true, _) => (&schemes::RSA_PSS_SHA512, &schemes::RSA_PSS_2048_8192_SHA512),
        }
    }
}

/// A public or a private key.
pub struct Key {
    of: KeyType,
    /// The numbers of its JWK: `n e d p q dp dq qi`, `x y d` or `x d`. A public key's end before `d`.
    parts: Vec<Vec<u8>>,
}

enum Signer {
    Rsa(RsaKeyPair),
    Ecdsa(EcdsaKeyPair),
    Ed25519(Ed25519KeyPair),
}

impl Key {
    pub fn new(of: KeyType, parts: Vec<Vec<u8>>) -> Option<Key> {
        of.part_counts().contains(&parts.len()).then_some(Key { of, parts })
    }

    pub fn parts(&self) -> &[Vec<u8>] {
        &self.parts
    }

    fn is_private(&self) -> bool {
        self.parts.len() == self.of.part_counts()[1]
    }

    /// `None` for RSA, whose keys ring cannot make.
    pub fn generate(of: KeyType, seed: &[u8]) -> Option<Key> {
        match of {
            KeyType::Rsa => None,
            KeyType::Ecdsa(curve) => Key::from_pkcs8(
                of,
                EcdsaKeyPair::generate_pkcs8(curve.signing, &SystemRandom::new()).ok()?.as_ref(),
            ),
            KeyType::Ed25519 => {
                let pair = Ed25519KeyPair::from_seed_unchecked(seed).ok()?;
                Key::new(of, vec![pair.public_key().as_ref().into(), seed.into()])
            }
        }
    }

    /// Reads a `SubjectPublicKeyInfo` (RFC 5280).
    pub fn from_spki(of: KeyType, bytes: &[u8]) -> Option<Key> {
        let (identifier, key) =
            read_sequence(bytes, |it| Ok((it.next().read_der()?, read_bits(it.next())?)))?;
        let parts = match of {
            _ if identifier != of.identifier() => return None,
            KeyType::Rsa => read_numbers(&key)?,
            KeyType::Ecdsa(curve) => coordinates(curve, &key)?,
            KeyType::Ed25519 => vec![key],
        };
        Key::new(of, parts).filter(|key| !key.is_private())
    }

    /// Reads a `PrivateKeyInfo` (RFC 5208), which holds a key as RFC 8017, 5915 or 8410 has it.
    pub fn from_pkcs8(of: KeyType, bytes: &[u8]) -> Option<Key> {
        let (_version, identifier, key) = read_sequence(bytes, |it| {
            Ok((it.next().read_u8()?, it.next().read_der()?, it.next().read_bytes()?))
        })?;
        let parts = match of {
            _ if identifier != of.identifier() => return None,
            KeyType::Rsa => read_numbers(&key)?.get(1..)?.to_vec(),
            KeyType::Ecdsa(curve) => {
                let (secret, point) = read_sequence(&key, |it| {
                    let (_version, secret) = (it.next().read_u8()?, it.next().read_bytes()?);
                    it.read_optional(|it| it.read_tagged(Tag::context(0), |curve| curve.read_der()))?;
                    Ok((secret, it.next().read_tagged(Tag::context(1), read_bits)?))
                })?;
                [coordinates(curve, &point)?, vec![secret]].concat()
            }
            KeyType::Ed25519 => {
                return Key::generate(of, &yasna::parse_der(&key, |it| it.read_bytes()).ok()?);
            }
        };
        Key::new(of, parts).filter(Key::is_private)
    }

    /// What [`Key::from_spki`] or [`Key::from_pkcs8`] reads.
    pub fn to_der(&self) -> Vec<u8> {
        let number = |bytes: &[u8]| der(|it| it.write_bigint_bytes(bytes, true));
        let bits = |bytes: &[u8]| der(|it| it.write_bitvec_bytes(bytes, 8 * bytes.len()));
        let octets = |bytes: &[u8]| der(|it| it.write_bytes(bytes));
        let version = |version| der(|it| it.write_u8(version));
        let numbers = self.parts.iter().map(|part| number(part));
        let key = match (self.of, self.is_private()) {
            (KeyType::Rsa, false) => sequence(numbers),
            (_, false) => self.point(),
            (KeyType::Rsa, true) => sequence([version(0)].into_iter().chain(numbers)),
            (KeyType::Ecdsa(_), true) => {
                let point =
                    der(|it| it.write_tagged(Tag::context(1), |it| it.write_der(&bits(&self.point()))));
                sequence([version(1), octets(&self.parts[2]), point])
            }
            (KeyType::Ed25519, true) => octets(&self.parts[1]),
        };
        match self.is_private() {
            true => sequence([version(0), self.of.identifier(), octets(&key)]),
            false => sequence([self.of.identifier(), bits(&key)]),
        }
    }

    /// The public half of a key on a curve.
    fn point(&self) -> Vec<u8> {
        match self.of {
            KeyType::Ecdsa(_) => [UNCOMPRESSED, &self.parts[0], &self.parts[1]].concat(),
            _ => self.parts[0].clone(),
        }
    }

    /// Some issuers of keys put a zero before a number, which ring would refuse.
    fn number(&self, index: usize) -> &[u8] {
        without_zeros(&self.parts[index])
    }

    fn rsa_public_key(&self) -> PublicKeyComponents<&[u8]> {
        PublicKeyComponents { n: self.number(0), e: self.number(1) }
    }

    /// Says why ring cannot use the key, though it may be sound.
    pub fn check_support(&self) -> Result<(), String> {
        let KeyType::Rsa = self.of else { return Ok(()) };
        let (modulus, exponent) = (self.number(0), self.number(1));
        let bits = 8 * modulus.len() - modulus.first().map_or(0, |byte| byte.leading_zeros() as usize);
        let exponent = exponent.iter().fold(0u64, |sum, &byte| sum.saturating_mul(256) | u64::from(byte));
        let least_exponent = if self.is_private() { 65_537 } else { 3 };
        if !RSA_BITS.contains(&(8 * modulus.len())) {
            Err(format!("an RSA key must have from {} to {} bits", RSA_BITS.start(), RSA_BITS.end()))
        } else if self.is_private() && !RSA_SIGNING_BITS.contains(&bits) {
            Err(format!("a private RSA key must have one of {RSA_SIGNING_BITS:?} bits"))
        } else if !(least_exponent..1 << 33).contains(&exponent) {
            Err(format!("this RSA key's exponent must be at least {least_exponent}, and below 2^33"))
        } else {
            Ok(())
        }
    }

    /// Says why the key is of no use. Ring would only say that each signature is wrong.
    pub fn check(&self) -> Result<(), String> {
        let has_parts_of = |bytes| self.parts.iter().all(|part| part.len() == bytes);
        match self.of {
            KeyType::Ecdsa(curve) if !has_parts_of(curve.bytes) => Err("the key has the wrong length".into()),
            KeyType::Ed25519 if !has_parts_of(32) => Err("the key has the wrong length".into()),
            _ if self.is_private() => self.signer().map(drop),
            KeyType::Ecdsa(curve) if !curve.has_point(&self.point()) => {
                Err("the point is not on the curve".into())
            }
            _ => Ok(()),
        }
    }

    fn signer(&self) -> Result<Signer, String> {
        let signer = match self.of {
            _ if !self.is_private() => return Err("a public key cannot sign".into()),
            KeyType::Rsa => RsaKeyPair::from_components(&KeyPairComponents {
                public_key: self.rsa_public_key(),
                d: self.number(2),
                p: self.number(3),
                q: self.number(4),
                dP: self.number(5),
                dQ: self.number(6),
                qInv: self.number(7),
            })
            .map(Signer::Rsa),
            KeyType::Ecdsa(curve) => {
                let (secret, random) = (&self.parts[2], SystemRandom::new());
                EcdsaKeyPair::from_private_key_and_public_key(curve.signing, secret, &self.point(), &random)
                    .map(Signer::Ecdsa)
            }
            KeyType::Ed25519 => {
                Ed25519KeyPair::from_seed_and_public_key(&self.parts[1], &self.parts[0]).map(Signer::Ed25519)
            }
        };
        signer.map_err(|reason| format!("the private key is refused: {reason}"))
    }

    /// Whether two signatures of the same data differ.
    pub fn signs_randomly(&self, scheme: Scheme) -> bool {
        scheme.is_pss || matches!(self.of, KeyType::Ecdsa(_))
    }

    pub fn sign(&self, scheme: Scheme, data: &[u8]) -> Result<Vec<u8>, String> {
        let signature = match self.signer()? {
            Signer::Rsa(pair) => {
                let mut signature = vec![0; pair.public().modulus_len()];
                pair.sign(scheme.padding().0, &SystemRandom::new(), data, &mut signature).map(|()| signature)
            }
            Signer::Ecdsa(pair) => pair.sign(&SystemRandom::new(), data).map(|it| it.as_ref().into()),
            Signer::Ed25519(pair) => Ok(pair.sign(data).as_ref().into()),
        };
        signature.map_err(|_| "the key's parts do not belong together".into())
    }

    pub fn verify(&self, scheme: Scheme, data: &[u8], signature: &[u8]) -> bool {
        match self.of {
            KeyType::Rsa => self.rsa_public_key().verify(scheme.padding().1, data, signature),
            KeyType::Ecdsa(curve) => {
                UnparsedPublicKey::new(curve.verifying, self.point()).verify(data, signature)
            }
            KeyType::Ed25519 => {
                UnparsedPublicKey::new(&schemes::ED25519, self.point()).verify(data, signature)
            }
        }
        .is_ok()
    }
}

fn coordinates(curve: &Curve, point: &[u8]) -> Option<Vec<Vec<u8>>> {
    let (x, y) = point.strip_prefix(UNCOMPRESSED)?.split_at_checked(curve.bytes)?;
    Some(vec![x.into(), y.into()])
}

fn without_zeros(number: &[u8]) -> &[u8] {
    &number[number.iter().take_while(|&&byte| byte == 0).count()..]
}

fn der(write: impl FnOnce(DERWriter)) -> Vec<u8> {
    yasna::construct_der(write)
}

fn sequence(items: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    der(|it| it.write_sequence(|it| items.into_iter().for_each(|item| it.next().write_der(&item))))
}

/// Passes over any items that `read` leaves.
fn read_sequence<T>(bytes: &[u8], read: impl FnOnce(&mut BERReaderSeq) -> ASN1Result<T>) -> Option<T> {
    let read_all = |items: &mut BERReaderSeq| {
        let first = read(items)?;
        while items.read_optional(|it| it.read_der())?.is_some() {}
        Ok(first)
    };
    yasna::parse_der(bytes, |it| it.read_sequence(read_all)).ok()
}

fn read_bits(reader: BERReader) -> ASN1Result<Vec<u8>> {
    Ok(reader.read_bitvec_bytes()?.0)
}

/// Those of an RSA key, which has nine at most.
fn read_numbers(bytes: &[u8]) -> Option<Vec<Vec<u8>>> {
    read_sequence(bytes, |items| {
        let next =
            || items.read_optional(|it| Ok(without_zeros(&it.read_bigint_bytes()?.0).to_vec())).transpose();
        std::iter::from_fn(next).take(9).collect()
    })
}
