package io.crosswind.server.config;

import com.google.common.base.Throwables;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority: ca.crt and ca.key in one directory, with P-256 keys. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3_650);
  private static final Duration NODE_VALIDITY = Duration.ofDays(825);
  private static final Duration CLOCK_SKEW_TOLERANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BIT_COUNT = 127;

  private final Path directory;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory, X509CertificateHolder certificate, PrivateKey key) {
    this.directory = directory;
    this.certificate = certificate;
    this.key = key;
  }

  /** Loads the directory's authority, after creating one if there is none. */
  public static CertificateAuthority openDirectory(Path directory) throws IOException {
    Path certificateFile = Files.createDirectories(directory).resolve("ca.crt");
    Path keyFile = directory.resolve("ca.key");
    if (!Files.exists(certificateFile)) {
      KeyPair keys = generateKeys();
      X500Name name = new X500Name("CN=Crosswind cluster " + UUID.randomUUID());
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys, AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeFiles(keyFile, keys, certificateFile, signCertificate(builder, keys.getPrivate()));
    }
    return new CertificateAuthority(
        directory,
        readPem(certificateFile, X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
  }

  /** Writes the node's key and certificate; returns false if it already has a certificate. */
  public boolean issueCertificate(NodeConfig node, List<String> extraNames) throws IOException {
    NodeCertificate files = NodeCertificate.locateFiles(directory, node.id());
    if (files.certificateFile().equals(files.authorityFile())) {
      throw new ConfigException(
          "a node with TLS cannot have the id \"ca\", which names the authority's files");
    }
    if (Files.exists(files.certificateFile())) {
      return false;
    }
    GeneralName[] names =
        Stream.concat(Stream.of(node.host(), "localhost", "127.0.0.1"), extraNames.stream())
            .distinct()
            .map(name ->
                new GeneralName(
                    InetAddresses.isInetAddress(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                    name))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(
                certificate.getSubject(), new X500Name("CN=" + node.id()), keys, NODE_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new BcX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    writeFiles(files.keyFile(), keys, files.certificateFile(), signCertificate(builder, key));
    return true;
  }

  /** Throws {@link ConfigException} unless the key of {@code files} belongs to its certificate. */
  public static void checkKeyPair(NodeCertificate files)
      throws IOException, GeneralSecurityException {
    PublicKey publicKey =
        new JcaX509CertificateConverter()
            .getCertificate(readPem(files.certificateFile(), X509CertificateHolder.class))
            .getPublicKey();
    String algorithm = publicKey.getAlgorithm();
    var signature =
        Signature.getInstance(
            Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA")
                .getOrDefault(algorithm, algorithm));
    signature.initSign(
        KeyFactory.getInstance(algorithm)
            .generatePrivate(
                new PKCS8EncodedKeySpec(
                    readPem(files.keyFile(), PrivateKeyInfo.class).getEncoded())));
    byte[] signedBytes = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signedBytes)) {
      throw new ConfigException(
          "%s is not the key of %s".formatted(files.keyFile(), files.certificateFile()));
    }
  }

  /**
   * Throws {@link ConfigException} unless a peer with the authority file of {@code files} would
   * trust its certificate.
   */
  public static void checkCertificateChain(NodeCertificate files)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (X509Certificate authority : readCertificates(files.authorityFile())) {
      authorities.setCertificateEntry(Integer.toString(authorities.size()), authority);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    try {
      var trustManager = (X509TrustManager) factory.getTrustManagers()[0];
      X509Certificate[] chain = readCertificates(files.certificateFile());
      // "UNKNOWN" is the authentication type of TLS 1.3.
      trustManager.checkServerTrusted(chain, "UNKNOWN");
      trustManager.checkClientTrusted(chain, "UNKNOWN");
    } catch (CertificateException failure) {
      throw new ConfigException(
          "%s is not valid under the authority %s: %s"
              .formatted(
                  files.certificateFile(),
                  files.authorityFile(),
                  Throwables.getRootCause(failure).getMessage()),
          failure);
    }
  }

  /** Throws {@link ConfigException} unless the certificate's subject is {@code CN=nodeId}. */
  public static void checkSubject(NodeCertificate files, String nodeId)
      throws IOException, CertificateException {
    X500Principal subject = readCertificates(files.certificateFile())[0].getSubjectX500Principal();
    if (!subject.equals(new X500Principal("CN=" + nodeId))) {
      throw new ConfigException(
          "%s has the subject %s; expected CN=%s"
              .formatted(files.certificateFile(), subject, nodeId));
    }
  }

  private static X509Certificate[] readCertificates(Path file)
      throws IOException, CertificateException {
    List<X509Certificate> certificates = new ArrayList<>();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      for (Object content = parser.readObject(); content != null; content = parser.readObject()) {
        if (content instanceof X509CertificateHolder holder) {
          certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
        }
      }
    }
    return certificates.toArray(X509Certificate[]::new);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity) throws IOException {
    SubjectPublicKeyInfo publicKey =
        SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    return new X509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BIT_COUNT, new SecureRandom()),
            Date.from(Instant.now().minus(CLOCK_SKEW_TOLERANCE)),
            Date.from(Instant.now().minus(CLOCK_SKEW_TOLERANCE).plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static KeyPair generateKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("the JDK cannot generate P-256 keys", failure);
    }
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey signingKey) {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    } catch (OperatorCreationException failure) {
      throw new ConfigException("ca.key must be an EC key", failure);
    }
  }

  /** Fails rather than replace an existing key. */
  private static void writeFiles(
      Path keyFile, KeyPair keys, Path certificateFile, X509CertificateHolder certificate)
      throws IOException {
    Files.createFile(
        keyFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null));
    writePem(certificateFile, certificate);
  }

  private static void writePem(Path file, Object content) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object content = parser.readObject();
      // One file may hold both a key and certificates.
      while (content != null && !type.isInstance(content)) {
        content = parser.readObject();
      }
      if (content == null) {
        throw new ConfigException(
            file + ": expected a PEM certificate or an unencrypted PKCS #8 key");
      }
      return type.cast(content);
    }
  }
}
