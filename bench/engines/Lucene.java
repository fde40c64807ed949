import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.ByteBuffersDirectory;

/** Indexes log records into 8 shards on the heap, then searches them and fetches the hits. */
public class Lucene {
  static final int SHARDS = 8, DOCS = 250_000, QUERIES = 8_000;

  static String word(SplittableRandom random) {  // Zipf, over a million words
    return "w" + Integer.toString((int) Math.pow(1e6, random.nextDouble()), 36);
  }

  static long shard(long seed, int percent) throws Exception {
    var random = new SplittableRandom(seed);
    var directory = new ByteBuffersDirectory();
    var config = new IndexWriterConfig(new StandardAnalyzer());
    config.setRAMBufferSizeMB(32).setUseCompoundFile(false).setMergePolicy(NoMergePolicy.INSTANCE);
    try (var writer = new IndexWriter(directory, config)) {
      for (int i = 0; i < DOCS / 100 * percent; i++) {
        var payload = new byte[800];
        random.nextBytes(payload);
        var text = Stream.generate(() -> word(random)).limit(25).collect(Collectors.joining(" "));
        writer.addDocument(List.of(new TextField("text", text, Field.Store.YES),
                                   new StoredField("payload", payload)));
      }
    }
    var searcher = new IndexSearcher(DirectoryReader.open(directory));
    long digest = 0;
    for (int i = 0; i < QUERIES / 100 * percent; i++) {
      var query = new BooleanQuery.Builder();
      for (int k = 0; k < 2; k++) {
        query.add(new TermQuery(new Term("text", word(random))), BooleanClause.Occur.SHOULD);
      }
      for (var hit : searcher.search(query.build(), 5).scoreDocs) {
        digest = digest * 31 + searcher.doc(hit.doc).getBinaryValue("payload").hashCode() + hit.doc;
      }
    }
    return digest;
  }

  public static void main(String[] args) throws Exception {
    System.setProperty("tests.seed", "1");  // Fixes Lucene's hash seed.
    long seed = Long.parseLong(args[0]);
    int percent = Integer.parseInt(args[1]);
    var pool = Executors.newFixedThreadPool(SHARDS);
    var shards = LongStream.range(0, SHARDS)
        .mapToObj(k -> pool.submit(() -> shard(seed * 100 + k, percent))).toList();
    pool.shutdown();
    long digest = 0;
    for (var shard : shards) digest = digest * 31 + shard.get();
    System.out.printf("DIGEST %016x%n", digest);
  }
}
