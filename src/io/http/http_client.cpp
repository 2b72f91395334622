#include "io/http/http_client.h"

#include <curl/curl.h>
#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <system_error>

namespace seawall {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kErrorBodySizeMax = size_t{1} << 20;
/// libcurl 7.88 sets no timer for the change from a silent address to the next one.
constexpr std::chrono::milliseconds kPollIntervalMax{500};

CURLcode ignore_certificate_dates(CURL* /*handle*/, void* tls_context, void* /*argument*/) {
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(static_cast<SSL_CTX*>(tls_context)), X509_V_FLAG_NO_CHECK_TIME);
  return CURLE_OK;
}

/// Unlike libcurl's compiled-in bundle, OpenSSL's default paths follow SSL_CERT_FILE and SSL_CERT_DIR.
CURLcode trust_system_authorities(CURL* /*handle*/, void* tls_context, void* /*argument*/) {
  return SSL_CTX_set_default_verify_paths(static_cast<SSL_CTX*>(tls_context)) == 1 ? CURLE_OK
                                                                                   : CURLE_SSL_CACERT_BADFILE;
}

/// Uses libcurl's multi interface, because the easy one has neither an idle timeout below 1 s nor a prompt stop.
class Transfer {
 public:
  explicit Transfer(const HttpCall& call) : call_(call) {
    if (!multi_ || !handle_) throw Error("cannot create a libcurl handle");
    set_option(CURLOPT_URL, call.url.c_str());
    set_option(CURLOPT_PROTOCOLS_STR, "http,https");
    set_option(CURLOPT_CUSTOMREQUEST, call.method.c_str());
    set_option(CURLOPT_USERAGENT, "seawall");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_QUICK_EXIT, 1L);  // The clean-up does not join a resolver thread that is still blocked.
    set_option(CURLOPT_ERRORBUFFER, error_text_.data());
    set_option(CURLOPT_WRITEFUNCTION, &receive_body);
    set_option(CURLOPT_WRITEDATA, this);
    set_option(CURLOPT_PREREQFUNCTION, &check_connection);
    set_option(CURLOPT_PREREQDATA, this);
    if (!call.may_use_proxy) set_option(CURLOPT_PROXY, "");
    if (call.is_download) {
      set_option(CURLOPT_ACCEPT_ENCODING, "");
      set_option(CURLOPT_FOLLOWLOCATION, 1L);
      set_option(CURLOPT_MAXREDIRS, 5L);
      set_option(CURLOPT_REDIR_PROTOCOLS_STR, call.url.starts_with("https:") ? "https" : "http,https");
    }
    if (call.total_timeout) set_option(CURLOPT_TIMEOUT_MS, call.total_timeout->count());
    set_option(CURLOPT_CAINFO, nullptr);
    set_option(CURLOPT_CAPATH, nullptr);
    set_option(CURLOPT_SSL_CTX_FUNCTION, &trust_system_authorities);
    if (call.pinned_certificate) pin_certificate(*call.pinned_certificate);
    if (call.method != "GET" || !call.body.empty()) {
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call.body.size()));
      set_option(CURLOPT_POSTFIELDS, call.body.empty() ? "" : &call.body.front());
    }
    for (const std::string& header : call.headers) curl_slist_append(headers_.get(), header.c_str());
    set_option(CURLOPT_HTTPHEADER, headers_.get());
    curl_multi_add_handle(multi_.get(), handle_.get());
  }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() { curl_multi_remove_handle(multi_.get(), handle_.get()); }

  HttpReply run() {
    const CURLcode result = wait_for_result();
    if (exception_) std::rethrow_exception(exception_);
    const std::string_view text = error_text_[0] != 0 ? error_text_.data() : curl_easy_strerror(result);
    const long error_number = get_info(CURLINFO_OS_ERRNO);
    if (result == CURLE_PEER_FAILED_VERIFICATION) throw CertificateError("certificate verify failed ({})", text);
    if (result == CURLE_SSL_CONNECT_ERROR && text.find(":SSL routines:") != std::string_view::npos) {
      throw CertificateError("the TLS handshake failed ({})", text);
    }
    if (result == CURLE_COULDNT_CONNECT && error_number != 0) {
      throw Error("{}", std::system_category().message(static_cast<int>(error_number)));
    }
    if (result != CURLE_OK) throw Error("{}", result == CURLE_URL_MALFORMAT ? curl_easy_strerror(result) : text);
    return {static_cast<unsigned>(get_info(CURLINFO_RESPONSE_CODE)), std::move(error_body_),
            std::chrono::seconds(get_info(CURLINFO_RETRY_AFTER))};
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    const CURLcode result = curl_easy_setopt(handle_.get(), option, value);
    if (result != CURLE_OK) throw Error("libcurl refuses option {}: {}", +option, curl_easy_strerror(result));
  }

  /// For the types `long` and `curl_off_t`, which are the same on Linux.
  long get_info(CURLINFO name) const {
    long value = 0;
    curl_easy_getinfo(handle_.get(), name, &value);
    return value;
  }

  void pin_certificate(std::string_view certificate) {
    std::string text(certificate);
    curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
    set_option(CURLOPT_CAINFO_BLOB, &blob);
    set_option(CURLOPT_SSL_VERIFYHOST, 0L);
    set_option(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_3});
    set_option(CURLOPT_SSL_CTX_FUNCTION, &ignore_certificate_dates);
  }

  CURLcode wait_for_result() {
    const std::stop_callback on_stop(call_.stop_token, [this] { curl_multi_wakeup(multi_.get()); });
    long progress = -1;
    for (Clock::time_point deadline;;) {
      int count = 0;
      if (const CURLMcode result = curl_multi_perform(multi_.get(), &count); result != CURLM_OK) {
        throw Error("libcurl failed: {}", curl_multi_strerror(result));
      }
      if (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) return message->data.result;
      if (std::exchange(progress, measure_progress()) != measure_progress()) {
        deadline = Clock::now() + call_.idle_timeout;
      }
      const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
      if (remaining.count() <= 0) throw Error("the request timed out after {} ms", call_.idle_timeout.count());
      if (call_.stop_token.stop_requested()) throw Error("the request was cancelled");
      curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(std::min(remaining, kPollIntervalMax).count()),
                      nullptr);
    }
  }

  long measure_progress() const {
    return get_info(CURLINFO_REQUEST_SIZE) + get_info(CURLINFO_SIZE_UPLOAD_T) + get_info(CURLINFO_HEADER_SIZE) +
           get_info(CURLINFO_SIZE_DOWNLOAD_T);
  }

  /// An exception must not unwind through libcurl.
  bool try_callback(const std::function<void()>& callback) {
    try {
      callback();
    } catch (...) {
      exception_ = std::current_exception();
    }
    return !exception_;
  }

  static size_t receive_body(char* data, size_t /*item_size*/, size_t size, Transfer* self) {
    const bool has_succeeded = self->try_callback([&] {
      if (self->get_info(CURLINFO_RESPONSE_CODE) >= 400) {
        self->error_body_.append(data, std::min(size, kErrorBodySizeMax - self->error_body_.size()));
      } else if (self->call_.consume_body && size > 0) {
        self->call_.consume_body({data, size});
      }
    });
    return has_succeeded ? size : CURL_WRITEFUNC_ERROR;
  }

  static int check_connection(Transfer* self, char* server, char* client, int server_port, int client_port) {
    const bool is_accepted = !self->call_.check_connection || self->try_callback([&] {
      self->call_.check_connection({parse_address(server), static_cast<uint16_t>(server_port)},
                                   {parse_address(client), static_cast<uint16_t>(client_port)});
    });
    return is_accepted ? CURL_PREREQFUNC_OK : CURL_PREREQFUNC_ABORT;
  }

  const HttpCall& call_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::string error_body_;
  std::exception_ptr exception_;
  /// The empty field Expect saves a round trip before a large body.
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{
      curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Connection: close"), curl_slist_free_all};
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(), curl_multi_cleanup};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace

HttpReply send_http_call(const HttpCall& call) {
  static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (initialization != CURLE_OK) throw Error("cannot initialize libcurl: {}", curl_easy_strerror(initialization));
  return Transfer(call).run();
}

}  // namespace seawall
